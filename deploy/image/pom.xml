<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.twinlog</groupId>
  <artifactId>twinlog-image</artifactId>
  <version>1</version>
  <description>The container image. Run it through the script beside it, which gathers the files in ${work}/root</description>

  <build>
    <directory>${work}</directory>
    <plugins>
      <plugin>
        <groupId>com.google.cloud.tools</groupId>
        <artifactId>jib-maven-plugin</artifactId>
        <version>3.5.1</version>
        <configuration>
          <from>
            <image>eclipse-temurin:25-jre</image>
          </from>
          <container>
            <entrypoint>/opt/twinlog/twinlog</entrypoint>
            <user>10001:10001</user>
            <workingDirectory>/tmp</workingDirectory>
            <environment>
              <PATH>/opt/twinlog:/opt/java/openjdk/bin:/usr/local/bin:/usr/bin:/bin</PATH>
            </environment>
            <ports>7400,7401</ports>
            <volumes>/tmp,/var/lib/twinlog</volumes>
          </container>
          <extraDirectories>
            <paths>${work}/root</paths>
            <permissions>
              <permission>
                <file>/opt/twinlog/{twinlog,scripts/*}</file>
                <mode>755</mode>
              </permission>
              <!-- Jib gives every file to root, and a new volume takes the mode of this folder. -->
              <permission>
                <file>/var/lib/twinlog</file>
                <mode>777</mode>
              </permission>
            </permissions>
          </extraDirectories>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
