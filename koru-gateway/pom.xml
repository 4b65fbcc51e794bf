<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.koru</groupId>
    <artifactId>koru</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>koru-gateway</artifactId>
  <description>Robot connections, batching and directive fan-out</description>

  <dependencies>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-count</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-transfer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-core</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
