<configuration xmlns="urn:activemq">
  <core xmlns="urn:activemq:core">
    <name>${name}</name>
    <persistence-enabled>false</persistence-enabled>
    <jmx-management-enabled>false</jmx-management-enabled>
    <acceptors>
      <acceptor name="mqtt">tcp://127.0.0.1:${port}?protocols=MQTT</acceptor>
    </acceptors>
    <security-settings>
      <security-setting match="#">
        <permission roles="devices" type="createAddress"/>
        <permission roles="devices" type="createDurableQueue"/>
        <permission roles="devices" type="createNonDurableQueue"/>
        <permission roles="devices" type="deleteDurableQueue"/>
        <permission roles="devices" type="deleteNonDurableQueue"/>
        <permission roles="devices" type="send"/>
        <permission roles="devices" type="consume"/>
      </security-setting>
    </security-settings>
    <broker-plugins>
      <broker-plugin class-name="io.twinlog.artemis.TwinlogPlugin">
        <property key="connect" value="${connect}"/>
      </broker-plugin>
    </broker-plugins>
  </core>
</configuration>
