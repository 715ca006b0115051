<configuration xmlns="urn:activemq">
  <core xmlns="urn:activemq:core">
    <name>${broker.name}</name>
    <persistence-enabled>false</persistence-enabled>
    <jmx-management-enabled>false</jmx-management-enabled>
    <security-invalidation-interval>200</security-invalidation-interval>
    <acceptors>
      <acceptor name="all">tcp://127.0.0.1:${broker.port}?protocols=MQTT,CORE</acceptor>
      <acceptor name="first-wins">tcp://127.0.0.1:${broker.second.port}?protocols=MQTT;allowLinkStealing=false</acceptor>
      <acceptor name="routed">tcp://127.0.0.1:${broker.third.port}?protocols=MQTT;router=by-id</acceptor>
      <acceptor name="nio">tcp://127.0.0.1:${broker.fourth.port}?protocols=MQTT;useEpoll=false</acceptor>
    </acceptors>
    <connection-routers>
      <connection-router name="by-id">
        <key-type>CLIENT_ID</key-type>
        <local-target-filter>at-home</local-target-filter>
      </connection-router>
    </connection-routers>
    <connectors>
      <connector name="self">tcp://127.0.0.1:${broker.port}</connector>
      <connector name="peer">tcp://127.0.0.1:${peer.port}</connector>
    </connectors>
    <cluster-user>peer</cluster-user>
    <cluster-password>peer-key</cluster-password>
    <cluster-connections>
      <cluster-connection name="both">
        <connector-ref>self</connector-ref>
        <static-connectors>
          <connector-ref>peer</connector-ref>
        </static-connectors>
      </cluster-connection>
    </cluster-connections>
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
    <resource-limit-settings>
      <resource-limit-setting match="limited">
        <max-connections>0</max-connections>
      </resource-limit-setting>
      <resource-limit-setting match="pair">
        <max-connections>2</max-connections>
      </resource-limit-setting>
      <resource-limit-setting match="single">
        <max-connections>1</max-connections>
      </resource-limit-setting>
      <resource-limit-setting match="tardy">
        <max-connections>1</max-connections>
      </resource-limit-setting>
    </resource-limit-settings>
    <remoting-incoming-interceptors>
      <class-name>io.twinlog.artemis.Neighbors$Interceptor</class-name>
    </remoting-incoming-interceptors>
    <broker-plugins>
      <broker-plugin class-name="io.twinlog.artemis.TwinlogPlugin">
        <property key="connect" value="${twinlog.connect}"/>
      </broker-plugin>
      <broker-plugin class-name="io.twinlog.artemis.Neighbors$Plugin"/>
    </broker-plugins>
  </core>
</configuration>
