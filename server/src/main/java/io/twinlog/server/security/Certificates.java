package io.twinlog.server.security;

import io.netty.util.NetUtil;
import io.twinlog.protocol.Failure;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SNIHostName;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A folder with a cluster's certificate authority, its nodes' certificates and its root token. */
public record Certificates(Path folder) {
    public static final int DEFAULT_NODE_DAYS = 825;

    private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);

    /** A later start would protect nothing, and would cut off a machine whose clock has gone back. */
    private static final Instant VALID_FROM = Instant.EPOCH;

    public Path authority() {
        return folder.resolve("ca.pem");
    }

    public Path authorityKey() {
        return folder.resolve("ca.key");
    }

    public Path certificate(String node) {
        return folder.resolve("node-" + node + ".pem");
    }

    public Path key(String node) {
        return folder.resolve("node-" + node + ".key");
    }

    public Path rootToken() {
        return folder.resolve("root.token");
    }

    public Path rootHash() {
        return folder.resolve("root.hash");
    }

    public void createRootToken() throws IOException {
        String token = Tokens.generate();
        create(rootToken(), token + "\n", true);
        // Without TLS, the hash is what nodes know each other by.
        create(rootHash(), Tokens.hash(token) + "\n", true);
    }

    /** The old hashes stay in their file, after the new one, so the old token works until they are taken out. */
    public void rotateRootToken() throws IOException {
        String token = Tokens.generate();
        List<String> old = new RootHashes(rootHash()).current();
        if (old.size() == RootHashes.MOST) {
            throw new IOException(
                    rootHash() + " has its limit of " + RootHashes.MOST + " hashes; delete the old ones first");
        }
        SecretFiles.write(rootHash(), Tokens.hash(token) + "\n" + String.join("\n", old) + "\n");
        SecretFiles.writeToken(rootToken(), token);
    }

    public void createAuthority() throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        X500Name name = new X500Name("CN=Twinlog authority " + Long.toHexString(new SecureRandom().nextLong()));
        X509v3CertificateBuilder certificate = draft(name, name, publicPart(keys), AUTHORITY_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
        save(sign(certificate, keys.getPrivate()), authority(), keys, authorityKey());
    }

    /** @param hosts the names and IP addresses by which others reach the node */
    public void createNode(String node, Collection<String> hosts, Duration life)
            throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys();
        save(
                issue(node, publicPart(keys), hosts.stream().map(Certificates::hostName), life),
                certificate(node),
                keys,
                key(node));
    }

    /** Keeps the key and the names that it has, so that only one file changes. */
    public void renewNode(String node, Collection<String> moreHosts, Duration life)
            throws IOException, GeneralSecurityException {
        X509CertificateHolder old = read(certificate(node), X509CertificateHolder.class);
        Stream<GeneralName> hosts =
                Stream.concat(hostsOf(old), moreHosts.stream().map(Certificates::hostName));
        X509CertificateHolder renewed = issue(node, old.getSubjectPublicKeyInfo(), hosts, life);
        SecretFiles.write(certificate(node), pem("CERTIFICATE", renewed.getEncoded()));
    }

    private static Stream<GeneralName> hostsOf(X509CertificateHolder certificate) {
        return Stream.ofNullable(
                        GeneralNames.fromExtensions(certificate.getExtensions(), Extension.subjectAlternativeName))
                .flatMap(names -> Stream.of(names.getNames()));
    }

    public boolean names(String node, Collection<String> hosts) throws IOException {
        List<GeneralName> named =
                hostsOf(read(certificate(node), X509CertificateHolder.class)).toList();
        return hosts.stream().map(Certificates::hostName).allMatch(named::contains);
    }

    public Instant expiry(String node) throws IOException {
        return read(certificate(node), X509CertificateHolder.class)
                .getNotAfter()
                .toInstant();
    }

    private X509CertificateHolder issue(String node, SubjectPublicKeyInfo key, Stream<GeneralName> hosts, Duration life)
            throws IOException, GeneralSecurityException {
        X509CertificateHolder issuer = read(authority(), X509CertificateHolder.class);
        PrivateKey issuerKey = new JcaPEMKeyConverter().getPrivateKey(read(authorityKey(), PrivateKeyInfo.class));
        X500Name name = new X500NameBuilder()
                .addRDN(BCStyle.OU, Tls.NODE_UNIT)
                .addRDN(BCStyle.CN, node)
                .build();
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        GeneralName[] names = hosts.distinct().toArray(GeneralName[]::new);
        X509v3CertificateBuilder certificate = draft(issuer.getSubject(), name, key, life)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
        X509CertificateHolder issued = sign(certificate, issuerKey);
        if (!isSignedBy(issued, issuer)) {
            throw new IOException(authorityKey() + " is not the key of the first authority in " + authority());
        }
        return issued;
    }

    private static boolean isSignedBy(X509CertificateHolder certificate, X509CertificateHolder issuer)
            throws GeneralSecurityException {
        try {
            return certificate.isSignatureValid(new JcaContentVerifierProviderBuilder().build(issuer));
        } catch (CertException | OperatorCreationException e) {
            throw new GeneralSecurityException(e.getMessage(), e);
        }
    }

    private static SubjectPublicKeyInfo publicPart(KeyPair keys) {
        return SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
    }

    /** Throws an {@link IllegalArgumentException} if TLS would match no certificate with this host. */
    public static void checkHost(String host) {
        var _ = hostName(host);
    }

    private static GeneralName hostName(String host) {
        byte[] number = NetUtil.createByteArrayFromIpAddressString(host);
        if (number != null) {
            return new GeneralName(GeneralName.iPAddress, NetUtil.bytesToIpAddress(number));
        }
        String wildcard = host.startsWith("*.") ? "*." : "";
        try {
            // Java puts each name through this before it compares, and drops the final dot only from the one that it
            // dials.
            SNIHostName name = new SNIHostName(host.substring(wildcard.length()).replaceFirst("\\.$", ""));
            return new GeneralName(GeneralName.dNSName, wildcard + name.getAsciiName());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "TLS cannot check the host " + Failure.quote(host)
                            + ". Give an IP address, or a name whose parts have up to 63 letters, digits and inner hyphens",
                    e);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(
            X500Name issuer, X500Name subject, SubjectPublicKeyInfo key, Duration life)
            throws IOException, GeneralSecurityException {

        return new X509v3CertificateBuilder(
                        issuer,
                        new BigInteger(128, new SecureRandom()),
                        Date.from(VALID_FROM),
                        Date.from(Instant.now().plus(life)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder certificate, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return certificate.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e.getMessage(), e);
        }
    }

    private static <T> T read(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object content = parser.readObject();
            if (!type.isInstance(content)) {
                throw new IOException(file + " was not made by 'twinlog certs'");
            }
            return type.cast(content);
        }
    }

    private void save(X509CertificateHolder certificate, Path certificateFile, KeyPair keys, Path keyFile)
            throws IOException {
        create(keyFile, pem("PRIVATE KEY", keys.getPrivate().getEncoded()), true);
        create(certificateFile, pem("CERTIFICATE", certificate.getEncoded()), false);
    }

    private static String pem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }

    private void create(Path file, String text, boolean secret) throws IOException {
        Files.createDirectories(folder);
        if (Files.exists(file)) {
            throw new IOException(file + " exists without the file that goes with it; bring that back, or delete both");
        }
        var permissions = PosixFilePermissions.fromString(secret ? "rw-------" : "rw-r--r--");
        Files.writeString(Files.createFile(file, PosixFilePermissions.asFileAttribute(permissions)), text);
    }
}
