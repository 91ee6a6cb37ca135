<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tidewell</groupId>
    <artifactId>tidewell</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tidewell-node</artifactId>
  <description>The dispatch process: threads, sockets, disks and operator interfaces.</description>

  <dependencies>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-dispatch</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-settlement</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-catalog</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-mqtt</artifactId>
    </dependency>
  </dependencies>
</project>
