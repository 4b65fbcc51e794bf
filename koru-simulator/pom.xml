<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.koru</groupId>
    <artifactId>koru</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>
  <artifactId>koru-simulator</artifactId>
  <description>Fleet simulator, fault injection and history checker</description>

  <dependencies>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-agent</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-agent</artifactId>
      <version>${project.version}</version>
      <classifier>doubles</classifier>
    </dependency>
    <dependency>
      <groupId>dev.koru</groupId>
      <artifactId>koru-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
