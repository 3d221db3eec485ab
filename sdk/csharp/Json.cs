#nullable enable
using System.IO;
using System.Linq;
using System.Runtime.Serialization.Json;
using System.Text;
using System.Xml;
using System.Xml.Linq;

namespace Worldcut
{
    /// <summary>
    /// The one JSON parser of .NET Standard, which presents a document as XML elements.
    /// Unity does not include System.Text.Json.
    /// </summary>
    internal static class Json
    {
        public static XElement Parse(string text)
        {
            var bytes = Encoding.UTF8.GetBytes(text);
            using var reader =
                JsonReaderWriterFactory.CreateJsonReader(bytes, XmlDictionaryReaderQuotas.Max);
            var root = XElement.Load(reader);
            // A null loads as an empty string, which the writer rejects.
            var nulls = root.DescendantsAndSelf().Where(e => (string?)e.Attribute("type") == "null");
            foreach (var element in nulls.ToList()) element.RemoveNodes();
            return root;
        }

        public static string Format(XElement value)
        {
            using var stream = new MemoryStream();
            using (var writer = JsonReaderWriterFactory.CreateJsonWriter(stream))
            {
                new XElement("root", value.Attributes(), value.Nodes()).WriteTo(writer);
            }
            return Encoding.UTF8.GetString(stream.ToArray());
        }

        public static string Quote(string text) => Format(new XElement("root", text));
    }
}
