<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.koru</groupId>
    <artifactId>koru</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>koru-transfer</artifactId>
  <description>Model store and downloads</description>

  <dependencies>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
  </dependencies>
</project>
