<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tidewell</groupId>
    <artifactId>tidewell</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tidewell-checker</artifactId>
  <description>Scores a drill's history, and draws its report.</description>

  <dependencies>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-scenario</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
