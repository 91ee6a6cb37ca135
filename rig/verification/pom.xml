<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>tidewell</groupId>
    <artifactId>tidewell</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tidewell-verification</artifactId>
  <description>Seeded simulation of whole pools in virtual time, with a checker for each promise.</description>

  <properties>
    <jvm>${maven.multiModuleProjectDirectory}/rig/testkit/yielding/bin/java</jvm>
  </properties>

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
      <artifactId>tidewell-agent</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-settlement</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>tidewell</groupId>
      <artifactId>tidewell-node</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The node world schedules virtual threads itself, and lets go of those of a process that it kills. -->
          <argLine>--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow --add-opens java.base/java.lang=ALL-UNNAMED -Djdk.trackAllThreads=false</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
