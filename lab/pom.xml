<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tidewell</groupId>
    <artifactId>tidewell</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tidewell-lab</artifactId>
  <description>Planner trials in virtual time, and micro-benchmarks.</description>

  <dependencies>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-planner</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-simulator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-checker</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
