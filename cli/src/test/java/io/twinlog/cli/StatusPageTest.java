package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The status page in a real browser. Skipped where Chromium is not installed, except under {@code .ci/run}. */
class StatusPageTest {
    @Test
    void thePageFollowsTheClusterAndOtherPagesCannotWrite(@TempDir Path folder) {
        ChromeDriver browser = openBrowser(folder.resolve("profile"));
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), 3)) {
            String manager = cluster.awaitLockManager();
            List<String> others = Stream.of("n1", "n2", "n3")
                    .filter(name -> !name.equals(manager))
                    .toList();
            Http http = new Http(cluster.node(manager).http());
            http.send("PUT", "/v1/tables/t", """
                    {"storage": "memory", "key": ["id"], "columns": [{"name": "id", "type": "int64"}]}""").ok();
            String put = "{\"op\": \"put\", \"table\": \"t\", \"row\": {\"id\": 1}}";

            // Another port is another origin, and this page of it has no policy of its own against sending.
            browser.get("http://" + cluster.node(others.get(0)).http() + "/metrics");
            assertThat(browser.executeAsyncScript(
                            "fetch(arguments[0], {method: 'POST', mode: 'no-cors', body: arguments[1]})"
                                    + ".then(() => 'answered', String).then(arguments[2])",
                            "http://" + cluster.node(manager).http() + "/v1/tx",
                            "{\"steps\": [" + put + "]}"))
                    .isEqualTo("answered");
            assertThat(http.tx(put).ok().at("/results/0/row").isNull()).isTrue();

            browser.get("http://" + cluster.node(others.get(0)).http() + "/");
            await(browser, "//*[@id='verdict'][.='Ready']");
            await(browser, "//*[@id='lock-manager'][.='" + manager + "']");
            await(browser, "//*[@id='may-lose'][.='yes']");
            await(browser, "//*[@id='seats'][count(tr)=3]");

            long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
            while (!browser.executeScript("return [...document.querySelectorAll('#latency path, #rate path')]"
                            + ".filter(line => line.getAttribute('d').includes('L')).length")
                    .equals(4L)) {
                assertThat(System.nanoTime()).as("all four lines are drawn").isLessThan(deadline);
                http.tx(put).ok();
            }

            findDevices(browser, http);
            findCulprit(browser, http);
            showAsStandby(browser);

            cluster.kill(others.get(1));
            await(browser, "//*[@id='may-lose'][.='no']");
            await(browser, "//tr[td='" + others.get(1) + "'][td='refusing']");
            cluster.kill(others.get(0));
            await(browser, "//*[@id='verdict'][.='This node does not answer']");
        } finally {
            browser.quit();
        }
    }

    /** The page is given a standby's part of the status, which spares a second cluster. */
    private static void showAsStandby(ChromeDriver browser) {
        assertThat(browser.findElement(By.id("site-facts")).isDisplayed()).isFalse();
        browser.executeScript("""
                window.realFetch = window.fetch;
                window.fetch = async (url, options) => {
                  const answer = await window.realFetch(url, options);
                  const site = { role: "standby", otherSite: "00ab", lagMs: 12, problem: null };
                  return String(url).endsWith("v1/status") ? Response.json({ ...(await answer.json()), site }) : answer;
                };""");
        await(browser, "//*[@id='verdict'][.='Ready, and takes no writes (standby)']");
        await(browser, "//*[@id='site-facts'][not(@hidden)][dd='standby'][dd='12 ms behind; the other site is 00ab']");
        browser.executeScript("window.fetch = window.realFetch;");
    }

    private static void findDevices(ChromeDriver browser, Http http) {
        await(browser, "//*[@id='tables']/tr[td='t'][td='memory'][td='1']");
        http.send("PUT", "/v1/tables/mqtt_clients", """
                {"storage": "memory", "ordered": false, "key": ["id"], "columns": [{"name": "id", "type": "string"},
                 {"name": "broker", "type": "string"}, {"name": "connection", "type": "string"}]}""").ok();
        String put =
                "{\"op\": \"put\", \"table\": \"mqtt_clients\", \"quiet\": true, \"row\": {\"id\": \"%s\", \"broker\": \"b%d\"}}";
        http.tx(put.formatted("<i>odd</i>", 0)
                        + IntStream.range(0, 30)
                                .mapToObj(n -> "," + put.formatted("dev-" + n, n % 2))
                                .collect(Collectors.joining()))
                .ok();
        await(browser, "//*[@id='registry'][not(@hidden)]");

        browser.findElement(By.cssSelector("#brokers-form button")).click();
        await(browser, "//*[@id='brokers'][tr[td='b0'][td='16']][tr[td='b1'][td='15']]");
        WebElement wanted = browser.findElement(By.id("wanted"));
        wanted.sendKeys("dev-\n");
        await(browser, "//*[@id='devices-note'][.='The first 20']");
        wanted.sendKeys("1\n");
        await(browser, "//*[@id='devices'][count(tr)=1]/tr[td='dev-1'][td='b1']");
        wanted.clear();
        wanted.sendKeys("<i>\n");
        await(browser, "//*[@id='devices']/tr[td='<i>odd</i>']");
    }

    private static void findCulprit(ChromeDriver browser, Http http) {
        await(browser, "//*[@id='disk'][contains(., 'free')]");
        await(browser, "//*[@id='backup'][.='none']");
        await(browser, "//*[@id='tables']/tr[1][td='mqtt_clients'][contains(td[last()], 'KiB')]");
        String busy = "{\"op\": \"put\", \"table\": \"mqtt_clients\", \"row\": {\"id\": \"<b>busy</b>\"}}";
        long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (!String.valueOf(browser.executeScript("return document.querySelector('#top-keys tr')?.textContent"))
                .contains("<b>busy</b>")) {
            assertThat(System.nanoTime())
                    .as("the busiest key comes first, as text")
                    .isLessThan(deadline);
            http.tx(busy).ok();
        }
        await(browser, "//*[@id='top-programs']/tr[td='put mqtt_clients']");
    }

    /** The page replaces its rows all the time, so one script both finds an element and looks at it. */
    private static void await(ChromeDriver browser, String path) {
        String isShown = "return document.evaluate(arguments[0], document).iterateNext()?.checkVisibility() ?? false";
        assertThat(Waiting.until(
                        () -> Objects.equals(browser.executeScript(isShown, path), true), Duration.ofMinutes(1)))
                .as(path)
                .isTrue();
    }

    private static ChromeDriver openBrowser(Path profile) {
        Optional<File> chromium = onPath("chromium");
        Optional<File> driver = onPath("chromedriver");
        assumeTrue(System.getenv("CI") != null || (chromium.isPresent() && driver.isPresent()));
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.orElseThrow())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments("--disable-background-networking", "--disable-component-update")
                .addArguments("--user-data-dir=" + profile);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        ChromeDriver browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.orElseThrow())
                        .build(),
                options);
        browser.manage().timeouts().implicitlyWait(Duration.ofMinutes(1));
        return browser;
    }

    private static Optional<File> onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst();
    }
}
