<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.daybreak</groupId>
    <artifactId>daybreak</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>daybreak-protocol</artifactId>
  <description>Identifiers and the messages between leader and workers.</description>

  <dependencies>
    <dependency>
      <groupId>dev.daybreak</groupId>
      <artifactId>daybreak-plan</artifactId>
    </dependency>
  </dependencies>
</project>
