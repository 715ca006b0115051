package io.twinlog.server.http;

import static io.twinlog.server.http.ActivityRoutes.json;

import io.twinlog.server.admin.AdminActions;
import io.twinlog.server.admin.SiteStatus;
import io.twinlog.server.json.Input;
import io.twinlog.standby.Site;
import java.util.List;

/** The orders that need only one site of a pair. */
final class SiteRoutes {
    private SiteRoutes() {}

    static void addTo(Router router) {
        router.add("POST", "/v1/site/fence", call -> json(site(call).fence().thenApply(SiteStatus::of)));
        router.add(
                "POST",
                "/v1/site/promote",
                call -> json(call.withJson(order -> site(call)
                        .promote(
                                order.allowOnly(List.of("force", "epochAbove")).optional("force", Input::bool, false),
                                order.optional("epochAbove", AdminActions::readEpochBound, 0L))
                        .thenApply(SiteStatus::of))));
    }

    private static Site site(HttpCall call) {
        return new Site(call.caller().untimedClient().withTimeout(Gateways.OPERATORS_TIMEOUT));
    }
}
