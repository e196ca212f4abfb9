package dev.daybreak.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;

/**
 * The short ways through everyday URLs and XML give what the JDK gives, also next to what is
 * malformed.
 */
class PlainFormsTest {
  private final Random random = new Random(1);

  @Test
  void urlsHaveThePartsThatUriFinds() {
    for (int trial = 0; trial < 30_000; trial++) {
      String url = damaged("https://a-1.Shop.example:8443/p/a%20b?x=1&y=#top", ":/?#@%.-_[]0a é|");
      Stream<UrlParts.Part> parts =
          Stream.of("HOST", "PATH", "QUERY", "REF", "PROTOCOL", "AUTHORITY", "USERINFO")
              .map(UrlParts.Part::valueOf);
      assertThat(outcome(() -> parts.map(part -> UrlParts.of(Span.of(url), part)).toList()))
          .as("%s", url)
          .isEqualTo(
              outcome(
                  () -> {
                    URI uri = URI.create(url);
                    return Arrays.asList(
                        uri.getHost(),
                        uri.getRawPath(),
                        uri.getRawQuery(),
                        uri.getRawFragment(),
                        uri.getScheme(),
                        uri.getRawAuthority(),
                        uri.getRawUserInfo());
                  }));
    }
  }

  @Test
  void documentsHaveTheNodesThatXPathFinds() throws Exception {
    DocumentBuilder parser = DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder();
    int plain = 0;
    for (String path : List.of("//b", "//b/text()", "/a//b/@k", "a/b/b", "/a/text()")) {
      var general = XPathFactory.newDefaultInstance().newXPath().compile(path);
      for (int trial = 0; trial < 3000; trial++) {
        String xml =
            damaged(
                "<a>0<b k=\"1\" kk=\"\">1<b k=\"&lt;\">2<c>3&amp;</c></b>4</b> <c><b/>5</c></a>",
                "<>/&;\"'= \n\t\rbk:é]!");
        if (PlainXmlPath.of(path).orElseThrow().find(xml) instanceof List<String> found) {
          var nodes =
              (NodeList)
                  general.evaluate(
                      parser.parse(new InputSource(new StringReader(xml))), XPathConstants.NODESET);
          assertThat(found)
              .as("%s in %s", path, xml)
              .isEqualTo(
                  IntStream.range(0, nodes.getLength())
                      .mapToObj(i -> nodes.item(i).getTextContent())
                      .toList());
          plain++;
        }
      }
    }
    assertThat(plain).isGreaterThan(500);
  }

  private String damaged(String text, String alphabet) {
    var out = new StringBuilder(text);
    for (int changes = 1 + random.nextInt(2); changes > 0; changes--) {
      int at = random.nextInt(out.length() + 1);
      int letter = random.nextInt(alphabet.length());
      out.replace(
          at,
          at + (random.nextInt(4) == 0 ? random.nextInt(20) : random.nextInt(2)),
          alphabet.substring(letter, letter + random.nextInt(2)));
    }
    return out.toString();
  }

  private static String outcome(Supplier<?> step) {
    try {
      return step.get().toString();
    } catch (IllegalArgumentException _) {
      return "rejected";
    }
  }
}
