<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinlog</groupId>
    <artifactId>twinlog</artifactId>
    <version>0.9.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>twinlog-workload</artifactId>
  <description>Random transactions that leave a history for the checker</description>

  <dependencies>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-checker</artifactId>
    </dependency>
  </dependencies>
</project>
