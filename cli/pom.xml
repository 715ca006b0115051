<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinlog</groupId>
    <artifactId>twinlog</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>twinlog-cli</artifactId>
  <description>The twinlog command</description>

  <dependencies>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-faults</artifactId>
    </dependency>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-simulation</artifactId>
    </dependency>
  </dependencies>
</project>
