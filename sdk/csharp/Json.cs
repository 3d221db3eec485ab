#nullable enable
using System;
using System.IO;
using System.Text.RegularExpressions;
using Newtonsoft.Json;
using Newtonsoft.Json.Linq;

namespace Worldcut
{
    /// <summary>
    /// Json.NET without its serializer, so that neither the game's JsonConvert.DefaultSettings nor
    /// IL2CPP's limits on reflection apply.
    /// </summary>
    internal static class Json
    {
        private const string Space = @"[ \t\r\n]*";
        private const string StringToken = @"""(?>[^""\\\x00-\x1f]+|\\[""\\/bfnrt]|\\u[0-9a-fA-F]{4})*""";
        private const string NumberToken = @"-?(?:0|[1-9][0-9]*)(?:\.[0-9]+)?(?:[eE][+-]?[0-9]+)?";

        /// <summary>The tokens of JSON, with a colon only after a string, and no stray comma.</summary>
        private static readonly Regex StrictTokens = new(
            $@"\A(?>{Space}(?:{StringToken}(?:{Space}:)?|(?:{NumberToken}|true|false|null)(?![\w.+-])"
            + $@"|[\[{{](?!{Space},)|[\]}}]|,(?!{Space}[,\]}}])))*{Space}\z");

        public static JObject ParseFrame(string text) => JObject.Load(CreateReader(text));

        public static string Quote(string text) => JValue.CreateString(text).ToString(Formatting.None);

        /// <summary>
        /// Throws unless actionJson is strict JSON. Json.NET checks its structure, but also reads
        /// JavaScript syntax, in which 0100 is 64.
        /// </summary>
        public static void CheckAction(string actionJson)
        {
            try
            {
                if (!StrictTokens.IsMatch(actionJson)) throw new JsonException("a token is invalid");
                using var reader = CreateReader(actionJson);
                CheckToken(JToken.Load(reader));
                if (reader.Read()) throw new JsonException("text follows the value");
            }
            catch (JsonException error)
            {
                throw new ArgumentException($"not JSON: {error.Message}", nameof(actionJson), error);
            }
        }

        private static void CheckToken(JToken token)
        {
            if (token.Type is JTokenType.Undefined
                || token is JValue { Value: double.PositiveInfinity or double.NegativeInfinity })
            {
                throw new JsonException($"JSON cannot represent the value at '{token.Path}'");
            }
            foreach (var child in token.Children()) CheckToken(child);
        }

        /// <summary>By default Json.NET rewrites strings that look like dates, and stops at 64 levels.</summary>
        private static JsonTextReader CreateReader(string text) =>
            new(new StringReader(text)) { DateParseHandling = DateParseHandling.None, MaxDepth = null };
    }
}
