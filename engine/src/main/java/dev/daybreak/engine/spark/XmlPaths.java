package dev.daybreak.engine.spark;

import dev.daybreak.engine.memory.LongCalls;
import dev.daybreak.plan.Type;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.xpath.XPath;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathExpression;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathFactoryConfigurationException;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * Spark's xpath and its relatives, which differ in their result's type. A text can make it fetch
 * nothing.
 */
final class XmlPaths implements SparkKernels.Body {
  /** About what a document's tree takes for each character of its text. */
  private static final int BYTES_PER_CHAR = 8;

  private final DocumentBuilder parser;
  private final XPath paths;

  private final class Path {
    private final String text;
    private final XPathExpression general;
    private final Optional<PlainXmlPath> plain;
    private final double mostUncheckedChars;
    private @Nullable StoppableXmlPath stoppable;

    Path(String text) {
      this.text = text;
      general = compile(text);
      plain = PlainXmlPath.of(text);
      mostUncheckedChars = StoppableXmlPath.neededAboveChars(text);
    }

    Search searchOf(String xml) {
      if (xml.length() <= mostUncheckedChars) {
        return general::evaluate;
      }
      if (stoppable == null) {
        stoppable = stoppable(text);
      }
      return stoppable::evaluate;
    }
  }

  private interface Search {
    Object evaluate(Document document, QName type) throws XPathExpressionException;
  }

  XmlPaths() {
    try {
      DocumentBuilderFactory documents = DocumentBuilderFactory.newDefaultInstance();
      documents.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
      documents.setAttribute(XMLConstants.ACCESS_EXTERNAL_DTD, "");
      documents.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
      documents.setFeature("http://apache.org/xml/features/dom/defer-node-expansion", false);
      parser = documents.newDocumentBuilder();
      parser.setErrorHandler(new DefaultHandler());
      paths = factory().newXPath();
    } catch (ParserConfigurationException | XPathFactoryConfigurationException e) {
      throw new IllegalStateException("The JDK's own parser has these features", e);
    }
  }

  @Override
  public @Nullable Object apply(Args args) {
    String xml = args.text(0);
    if (xml.isEmpty() || args.text(1).isEmpty()) {
      return null;
    }
    args.requireRoom((long) BYTES_PER_CHAR * xml.length());
    Path path = args.compiled(1, Path::new);
    Type type = args.resultType();
    if (type.bytes()
        && path.plain.orElse(null) instanceof PlainXmlPath plain
        && plain.find(xml) instanceof List<String> texts) {
      // In a list, Spark gives null for an element.
      return type.string()
          ? (texts.isEmpty() ? "" : texts.getFirst())
          : plain.takesElements() ? Arrays.asList(new String[texts.size()]) : texts;
    }
    Search search = path.searchOf(xml);
    Document document = parse(args);
    return StoppableXmlPath.hasLongSteps(xml)
        ? LongCalls.await(
            (long) BYTES_PER_CHAR * xml.length(), () -> evaluate(search, document, type))
        : evaluate(search, document, type);
  }

  /** The document in a call's first argument. */
  Document parse(Args args) {
    String xml = args.text(0);
    args.requireRoom((long) BYTES_PER_CHAR * xml.length());
    try {
      return parser.parse(new InputSource(new StringReader(xml)));
    } catch (SAXException | IOException e) {
      throw new Rejected(String.valueOf(e.getMessage()));
    }
  }

  private static Object evaluate(Search path, Document document, Type type) {
    try {
      if (type.nested()) {
        NodeList nodes = (NodeList) path.evaluate(document, XPathConstants.NODESET);
        List<@Nullable String> values = new ArrayList<>();
        for (int i = 0; i < nodes.getLength(); i++) {
          values.add(Objects.requireNonNull(nodes.item(i)).getNodeValue());
        }
        return values;
      }
      return path.evaluate(
          document,
          type.string()
              ? XPathConstants.STRING
              : type.floating() ? XPathConstants.NUMBER : XPathConstants.BOOLEAN);
    } catch (XPathExpressionException e) {
      throw new Rejected(String.valueOf(e.getMessage()));
    }
  }

  private static XPathFactory factory() throws XPathFactoryConfigurationException {
    XPathFactory factory = XPathFactory.newDefaultInstance();
    factory.setFeature(XMLConstants.FEATURE_SECURE_PROCESSING, true);
    return factory;
  }

  private static StoppableXmlPath stoppable(String path) {
    try {
      return new StoppableXmlPath(path, factory());
    } catch (XPathExpressionException | XPathFactoryConfigurationException _) {
      throw new Rejected("the path is malformed");
    }
  }

  private XPathExpression compile(String path) {
    try {
      return paths.compile(path);
    } catch (XPathExpressionException _) {
      throw new Rejected("the path is malformed");
    }
  }
}
