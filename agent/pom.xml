<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinlog</groupId>
    <artifactId>twinlog</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>twinlog-agent</artifactId>
  <description>Serves a broker's users, permissions and client IDs on a local socket</description>

  <dependencies>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-broker</artifactId>
    </dependency>
    <!-- For its strict JSON. -->
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-http</artifactId>
    </dependency>
    <!-- The module command brings its native part. Netty's NIO cannot answer a Unix socket that is half closed. -->
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
    </dependency>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-launcher</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-bugs</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
