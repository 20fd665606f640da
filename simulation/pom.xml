<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.payoutdb</groupId>
    <artifactId>payoutdb</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>payoutdb-simulation</artifactId>
  <description>Seeded, deterministic simulation of the production protocol code.</description>

  <dependencies>
    <dependency>
      <groupId>dev.payoutdb</groupId>
      <artifactId>payoutdb-server</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.payoutdb</groupId>
      <artifactId>payoutdb-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
