import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Settles a firm's payments through its Laketon gateway, with only the standard library of Java 17.
 *
 * <p>PAYMENTS_FILE has one line KEY,PAYEE_MEMBER,AMOUNT for each payment of this firm, and only ever grows.
 * The program posts the payments that the stream has not shown, and nets those of all firms into LEDGER_FILE.
 * Once its own are final, it prints the proof of the last one and exits. It may be killed and run again at any time.
 */
public record Settle(String gatewayUrl, String token, Map<String, String> payments, Path ledgerPath) {
    private static final int MAX_ENTRY_COUNT = 4096;
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final Pattern PAYMENT_DATA = Pattern.compile("([0-9]{1,9}),([0-9]{1,9})");
    private static final Pattern PAYMENT_LINE = Pattern.compile("([\\w.-]{1,64}),(" + PAYMENT_DATA + ")");
    private static final Pattern JSON_FIELD = Pattern.compile("\"(\\w+)\":(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|(\\w+))");

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 4) {
            exitWithError("Usage: java Settle.java GATEWAY_URL TOKEN_FILE PAYMENTS_FILE LEDGER_FILE");
        }
        String token = Files.readString(Path.of(arguments[1])).strip();
        var application = new Settle(arguments[0].replaceAll("/$", ""), token, readPayments(Path.of(arguments[2])), Path.of(arguments[3]).toAbsolutePath());
        while (true) {
            try {
                System.out.println(application.settlePayments());
                return;
            } catch (IOException error) {
                System.err.println("retrying after: " + error);
                Thread.sleep(1000);
            }
        }
    }

    private static void exitWithError(String message) {
        System.err.println(message);
        System.exit(1);
    }

    /** Returns the data of each key, in the order of the file. */
    private static Map<String, String> readPayments(Path path) throws IOException {
        var payments = new LinkedHashMap<String, String>();
        for (String line : Files.readAllLines(path)) {
            var payment = PAYMENT_LINE.matcher(line);
            if (!payment.matches() || payments.put(payment.group(1), payment.group(2)) != null) {
                exitWithError(path + ": line=" + line + ", expected KEY,PAYEE_MEMBER,AMOUNT with a new key");
            }
        }
        if (payments.isEmpty()) {
            exitWithError(path + " is empty, expected at least one payment");
        }
        return payments;
    }

    /** Returns the proof of the last payment. After any failure it can start again, also on a gateway that has lost its disk. */
    private String settlePayments() throws IOException {
        var status = parseFields(fetchLine("/v1/status", null));
        if (status.get("state").equals("catching-up")) {
            throw new IOException("gateway is catching up");
        }
        var ledger = loadLedger();
        var keys = List.copyOf(payments.keySet());
        ledger.putIfAbsent("next_batch", Long.valueOf(status.get("first_batch")));
        ledger.putIfAbsent("settled_count", 0L);
        if (ledger.get("settled_count").equals(ledger.getOrDefault("posted_count", 0L))) {
            ledger.put("first_attempt_batch", Long.valueOf(status.get("applied_batch")));
        }
        ledger.put("posted_count", (long) keys.size());
        saveLedger(ledger);

        // The stream is opened first, so that it fails if the gateway restarts, and may have lost its disk, after an acknowledgement.
        try (var stream = sendRequest("/v1/stream?from_batch=" + ledger.get("next_batch"), null)) {
            for (int start = ledger.get("settled_count").intValue(); start < keys.size(); start += MAX_ENTRY_COUNT) {
                postPayments(keys.subList(start, Math.min(keys.size(), start + MAX_ENTRY_COUNT)), ledger.get("first_attempt_batch"));
            }
            boolean isSettled = ledger.get("settled_count") >= keys.size();
            while (!isSettled) {
                var line = parseFields(readLine(stream));
                if (line.get("type").equals("batch")) {
                    ledger.put("next_batch", Long.parseLong(line.get("batch")) + 1);
                    saveLedger(ledger);
                    isSettled = ledger.get("settled_count") >= keys.size();
                } else {
                    applyEntry(ledger, line);
                    boolean isOwn = line.get("member").equals(status.get("member")) && payments.containsKey(line.get("key"));
                    ledger.merge("settled_count", isOwn ? 1L : 0L, Long::sum);
                }
            }
        }
        var last = parseFields(fetchLine("/v1/entries?key=" + keys.get(keys.size() - 1), null));
        return fetchLine("/v1/batches/%s/entries/%s/proof?wait=20s".formatted(last.get("batch"), last.get("index")), null);
    }

    private void postPayments(List<String> keys, long firstAttemptBatch) throws IOException {
        String entries = keys.stream()
                .map(key -> "{\"key\":\"%s\",\"data\":\"%s\"}".formatted(key, HexFormat.of().formatHex(payments.get(key).getBytes(UTF_8))))
                .collect(Collectors.joining(","));
        fetchLine("/v1/entries", "{\"entries\":[%s],\"first_attempt_batch\":%s}".formatted(entries, firstAttemptBatch));
    }

    /** Ignores data that is no payment, because any firm can post any bytes. */
    private static void applyEntry(Map<String, Long> ledger, Map<String, String> entry) {
        var payment = PAYMENT_DATA.matcher(new String(HexFormat.of().parseHex(entry.get("data")), ISO_8859_1));
        if (payment.matches()) {
            long amount = Long.parseLong(payment.group(2));
            ledger.merge("balance." + entry.get("member"), -amount, Math::addExact);
            ledger.merge("balance." + Long.parseLong(payment.group(1)), amount, Math::addExact);
        }
    }

    private Map<String, Long> loadLedger() throws IOException {
        var ledger = new TreeMap<String, Long>();
        for (String line : Files.exists(ledgerPath) ? Files.readAllLines(ledgerPath) : List.<String>of()) {
            ledger.put(line.split("=")[0], Long.valueOf(line.split("=")[1]));
        }
        return ledger;
    }

    /** Replaces the balances and the stream position together, so that no batch is applied twice. */
    private void saveLedger(Map<String, Long> ledger) throws IOException {
        Path newPath = Files.write(Path.of(ledgerPath + ".new"), ledger.entrySet().stream().map(Object::toString).toList());
        syncPath(newPath);
        Files.move(newPath, ledgerPath, StandardCopyOption.ATOMIC_MOVE);
        syncPath(ledgerPath.getParent());
    }

    private static void syncPath(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Sends a POST, or a GET if body is null. It exits on a refusal that a retry cannot change. */
    private BufferedReader sendRequest(String path, String body) throws IOException {
        var connection = (HttpURLConnection) URI.create(gatewayUrl + path).toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        if (body != null) {
            connection.setRequestProperty("Content-Type", "application/json");
            connection.setDoOutput(true);
            connection.getOutputStream().write(body.getBytes(UTF_8));
        }
        if (connection.getResponseCode() / 100 == 4) {
            exitWithError(new String(connection.getErrorStream().readAllBytes(), UTF_8));
        }
        return new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
    }

    private String fetchLine(String path, String body) throws IOException {
        try (var response = sendRequest(path, body)) {
            return readLine(response);
        }
    }

    /** Unlike BufferedReader.readLine, this refuses a line without its end. */
    private static String readLine(BufferedReader response) throws IOException {
        var line = new StringBuilder();
        for (int character; (character = response.read()) != '\n'; line.append((char) character)) {
            if (character < 0) {
                throw new IOException("response ended inside a line");
            }
        }
        return line.toString();
    }

    /** Returns the fields of a flat JSON object, without unescaping them. Java's standard library has no JSON parser. */
    private static Map<String, String> parseFields(String line) {
        var fields = new HashMap<String, String>();
        JSON_FIELD.matcher(line).results().forEach(field -> fields.put(field.group(1), field.group(field.group(2) == null ? 3 : 2)));
        return fields;
    }
}
