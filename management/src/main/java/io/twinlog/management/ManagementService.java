package io.twinlog.management;

import io.twinlog.server.services.Operation;
import io.twinlog.server.services.Service;
import java.util.List;
import java.util.stream.Stream;

/** What a node serves of this module. */
public final class ManagementService implements Service {
    @Override
    public List<Operation<?>> operations() {
        return Stream.of(
                        UserOperations.ALL,
                        PermissionOperations.ALL,
                        LimitOperations.ALL,
                        TenantOperations.ALL,
                        DeviceOperations.ALL,
                        BanOperations.ALL)
                .flatMap(List::stream)
                .toList();
    }
}
