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
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.CRC32;

/**
 * Settles a firm's payments through its Laketon gateway, with only the standard library of Java 17.
 *
 * <p>PAYMENTS_FILE has one line KEY,PAYEE_MEMBER,AMOUNT for each payment of this firm, and only ever grows. A line counts once it has its line feed.
 * The program posts the payments that the stream has not shown, and nets those of all firms into LEDGER_FILE, from the ledger's first_batch to the present.
 * Once its own are final, it prints the proof of the last one, if the gateway retains that, and exits. It may be killed and run again at any time.
 */
public record Settle(String gatewayUrl, String token, Map<String, String> payments, Path ledgerPath) {
    private static final int MAX_ENTRY_COUNT = 4096;
    private static final int MAX_REQUEST_COUNT = 8;
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final long SAVE_INTERVAL_NANOS = 1_000_000_000;
    private static final Pattern PAYMENT_DATA = Pattern.compile("([0-9]{1,9}),([0-9]{1,9})");
    private static final Pattern PAYMENT_LINE = Pattern.compile("([\\w.-]{1,64}),(" + PAYMENT_DATA + ")");
    private static final Pattern JSON_FIELD = Pattern.compile("\"(\\w+)\":(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|(\\w+))");

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 4) {
            exitWithError("Usage: java Settle.java GATEWAY_URL TOKEN_FILE PAYMENTS_FILE LEDGER_FILE");
        }
        String token = Files.readString(Path.of(arguments[1])).strip();
        try (var lockFile = FileChannel.open(Path.of(arguments[3] + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lockFile.tryLock() == null) {
                exitWithError(arguments[3] + ".lock is locked, expected no other process on this ledger");
            }
            var application = new Settle(arguments[0].replaceAll("/$", ""), token, readPayments(Path.of(arguments[2])), Path.of(arguments[3]).toAbsolutePath());
            while (true) {
                try {
                    application.settlePayments();
                    return;
                } catch (IOException error) {
                    System.err.println("retrying after: " + error);
                    Thread.sleep(1000);
                }
            }
        }
    }

    private static void exitWithError(String message) {
        System.err.println(message);
        System.exit(1);
    }

    /** Returns the data of each key, in the order of the file. The writer may not have finished a line without a line feed. */
    private static Map<String, String> readPayments(Path path) throws IOException {
        String text = new String(Files.readAllBytes(path), UTF_8).replaceFirst("^\\uFEFF", "");
        int completeLength = text.lastIndexOf('\n') + 1;
        if (completeLength < text.length()) {
            System.err.println(path + ": ignoring line=" + text.substring(completeLength) + " until it ends with a line feed");
        }
        var payments = new LinkedHashMap<String, String>();
        for (String line : text.substring(0, completeLength).lines().filter(line -> !line.isEmpty()).toList()) {
            var payment = PAYMENT_LINE.matcher(line);
            if (!payment.matches() || payments.put(payment.group(1), payment.group(2)) != null) {
                exitWithError(path + ": line=" + line + ", expected KEY,PAYEE_MEMBER,AMOUNT with a new key");
            }
        }
        return payments;
    }

    private long computeChecksum(long paymentCount) {
        var checksum = new CRC32();
        payments.entrySet().stream().limit(paymentCount).forEach(payment -> checksum.update((payment.getKey() + "," + payment.getValue() + "\n").getBytes(UTF_8)));
        return checksum.getValue();
    }

    private String encodeData(String key) {
        return HexFormat.of().formatHex(payments.get(key).getBytes(UTF_8));
    }

    /** After any failure it can start again, also on a gateway that has lost its disk. */
    private void settlePayments() throws IOException, InterruptedException {
        var status = parseFields(fetchLine("/v1/status", null));
        if (status.get("state").equals("catching-up")) {
            throw new IOException("gateway is catching up");
        }
        long firstBatch = Long.parseLong(status.get("first_batch")), appliedBatch = Long.parseLong(status.get("applied_batch"));
        var ledger = loadLedger();
        var keys = List.copyOf(payments.keySet());
        long member = Long.parseLong(status.get("member")), firstSavedBatch = 0;
        if (ledger.putIfAbsent("member", member) == null) { // Keys are unique only for one member id, and a firm that leaves and joins gets another.
            saveLedger(ledger);
        }
        boolean hasSameMember = ledger.get("member") == member, canPost = hasSameMember && !status.get("state").equals("left");
        if (ledger.putIfAbsent("next_batch", firstBatch) == null) {
            ledger.put("first_batch", firstBatch);
            firstSavedBatch = appliedBatch; // The gateway may prune an earlier position before the next run.
        }
        int settledCount = ledger.getOrDefault("settled_count", 0L).intValue();
        long checksum = computeChecksum(settledCount);
        if (keys.size() < settledCount || ledger.getOrDefault("settled_crc32", checksum) != checksum) {
            exitWithError("the payments file does not start with the ledger's settled_count=" + settledCount + " payments, expected a file that only grows");
        }

        if (canPost) {
            postPayments(keys.subList(settledCount, keys.size()), ledger);
        }
        try (var stream = sendRequest("/v1/stream?from_batch=" + ledger.get("next_batch"), null)) {
            boolean isSettled = (settledCount == keys.size() || !canPost) && ledger.get("next_batch") > appliedBatch;
            for (long saveTime = System.nanoTime(); !isSettled; ) {
                var line = parseFields(readLine(stream));
                if (line.get("type").equals("batch")) {
                    ledger.put("next_batch", Long.parseLong(line.get("batch")) + 1);
                    if (settledCount > 0) { // Payments become final in their order, so the ledger has seen each one since the first.
                        ledger.put("first_attempt_batch", ledger.get("next_batch"));
                    }
                    isSettled = (settledCount == keys.size() || !canPost) && ledger.get("next_batch") > appliedBatch;
                    if (isSettled || ledger.get("next_batch") > firstSavedBatch && System.nanoTime() - saveTime >= 0) {
                        ledger.putAll(Map.of("settled_count", (long) settledCount, "settled_crc32", computeChecksum(settledCount)));
                        saveLedger(ledger);
                        saveTime = System.nanoTime() + SAVE_INTERVAL_NANOS;
                    }
                } else if (line.get("type").equals("entry")) {
                    applyEntry(ledger, line);
                    String key = line.get("key");
                    if (line.get("member").equals(ledger.get("member").toString()) && settledCount < keys.size() && key.equals(keys.get(settledCount))) {
                        if (!line.get("data").equals(encodeData(key))) {
                            exitWithError("key=%s is final with data=%s, expected %s".formatted(key, line.get("data"), encodeData(key)));
                        }
                        settledCount++;
                        ledger.putAll(Map.of("settled_batch", Long.valueOf(line.get("batch")), "settled_index", Long.valueOf(line.get("index"))));
                    }
                }
            }
        }
        if (!hasSameMember) {
            exitWithError("the gateway has member=%s, expected the ledger's member=%s; if that is this firm's former id and has left before next_batch=%s, write the new id into the ledger"
                .formatted(member, ledger.get("member"), ledger.get("next_batch")));
        }
        if (settledCount < keys.size()) {
            exitWithError("the firm has left, and the ledger has seen no payment from key=" + keys.get(settledCount) + " on; GET /v1/queue lists the dropped ones");
        }
        if (ledger.getOrDefault("settled_batch", 0L) >= firstBatch) {
            System.out.println(fetchLine("/v1/batches/%s/entries/%s/proof?wait=20s".formatted(ledger.get("settled_batch"), ledger.get("settled_index")), null));
        }
    }

    /**
     * Returns once the payments with keys are final. After any failure, a new call repeats them in order.
     *
     * <p>With first_attempt_batch=1, a gateway takes a new key only if it remembers all final ones. The present batch would make a lost ledger pay again.
     */
    private void postPayments(List<String> keys, Map<String, Long> ledger) throws IOException, InterruptedException {
        long firstAttemptBatch = ledger.getOrDefault("first_attempt_batch", 1L);
        var unanswered = new ArrayDeque<Future<String>>();
        var executor = Executors.newFixedThreadPool(MAX_REQUEST_COUNT);
        try {
            for (int nextIndex = 0; !unanswered.isEmpty() || nextIndex < keys.size(); ) {
                for (; unanswered.size() < MAX_REQUEST_COUNT && nextIndex < keys.size(); nextIndex += MAX_ENTRY_COUNT) {
                    String entries = keys.subList(nextIndex, Math.min(keys.size(), nextIndex + MAX_ENTRY_COUNT)).stream()
                        .map(key -> "{\"key\":\"%s\",\"data\":\"%s\"}".formatted(key, encodeData(key))).collect(Collectors.joining(","));
                    // Concurrent requests keep their order only behind the last key of their predecessor.
                    String after = unanswered.isEmpty() ? "" : ",\"after\":\"" + keys.get(nextIndex - 1) + "\"";
                    String request = "{\"entries\":[%s],\"first_attempt_batch\":%s%s}".formatted(entries, firstAttemptBatch, after);
                    unanswered.add(executor.submit(() -> fetchLine("/v1/entries", request)));
                }
                for (String element : unanswered.remove().get().split("\\},\\{")) {
                    var state = parseFields(element);
                    firstAttemptBatch = Long.parseLong(state.get("batch")); // No later payment is in an earlier batch.
                    if (firstAttemptBatch < ledger.get("next_batch")) {
                        exitWithError("key=%s is final in batch=%s, expected an entry from next_batch=%s on"
                            .formatted(state.get("key"), state.get("batch"), ledger.get("next_batch")));
                    }
                }
            }
        } catch (ExecutionException error) {
            throw new IOException(error.getCause());
        } finally {
            executor.shutdown();
        }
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
        boolean isStartPruned = connection.getResponseCode() == 410 && path.startsWith("/v1/stream") && !loadLedger().containsKey("next_batch");
        boolean isProofLate = connection.getResponseCode() == 404 && path.contains("/proof");
        if (connection.getResponseCode() / 100 == 4 && !isStartPruned && !isProofLate) {
            var problem = connection.getErrorStream();
            exitWithError("HTTP status=" + connection.getResponseCode() + ": " + (problem == null ? "" : new String(problem.readAllBytes(), UTF_8)));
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
