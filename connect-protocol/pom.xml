<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.daybreak</groupId>
    <artifactId>daybreak</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>daybreak-connect-protocol</artifactId>
  <description>The messages of Spark Connect, generated from the files in Spark's own artifact.</description>

  <dependencies>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <!-- Only the .proto files are taken. The jar is on no class path. -->
            <phase>initialize</phase>
            <goals>
              <goal>unpack</goal>
            </goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>org.apache.spark</groupId>
                  <artifactId>spark-connect-common_2.13</artifactId>
                  <version>4.1.2</version>
                </artifactItem>
              </artifactItems>
              <includes>spark/connect/*.proto</includes>
              <excludes>**/example_plugins.proto</excludes>
              <outputDirectory>${project.build.directory}/proto</outputDirectory>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <version>3.10.3</version>
        <configuration>
          <protocVersion>${protobuf.version}</protocVersion>
          <sourceDirectories>
            <sourceDirectory>${project.build.directory}/proto</sourceDirectory>
          </sourceDirectories>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>generate</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <!-- All the code is generated, so the static checkers have nothing to judge. -->
          <annotationProcessorPaths combine.self="override"/>
          <compilerArgs combine.self="override">
            <arg>-nowarn</arg>
          </compilerArgs>
          <proc>none</proc>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
