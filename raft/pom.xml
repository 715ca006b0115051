<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinlog</groupId>
    <artifactId>twinlog</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>twinlog-raft</artifactId>
  <description>The consensus core: no threads, sockets, files or clock</description>

  <dependencies>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-bugs</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
