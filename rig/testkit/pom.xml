<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tidewell</groupId>
    <artifactId>tidewell</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tidewell-testkit</artifactId>
  <description>Stand-ins for the protocol's ports, and the mark of a known bug, for tests. It is not shipped.</description>

  <dependencies>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
      <version>${junit.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
