<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.payoutdb</groupId>
    <artifactId>payoutdb</artifactId>
    <version>0.8.0</version>
  </parent>

  <artifactId>payoutdb-test-support</artifactId>
  <description>Helpers of the tests, and the launcher and the summary of bin/test. It is not part of the product.</description>

  <dependencies>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-console</artifactId>
      <optional>true</optional>
    </dependency>
  </dependencies>
</project>
