#nullable enable
using System;
using System.IO;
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
        public static JObject ParseFrame(string text) => JObject.Load(CreateReader(text));

        public static string Quote(string text) => JValue.CreateString(text).ToString(Formatting.None);

        /// <summary>
        /// Returns actionJson as strict JSON. Json.NET also reads JavaScript syntax, for which a
        /// gateway would end the session.
        /// </summary>
        public static string NormalizeAction(string actionJson)
        {
            try
            {
                using var reader = CreateReader(actionJson);
                var action = JToken.Load(reader);
                if (reader.Read()) throw new JsonException("text follows the value");
                CheckToken(action);
                return action.ToString(Formatting.None);
            }
            catch (JsonException error)
            {
                throw new ArgumentException($"not JSON: {error.Message}", nameof(actionJson), error);
            }
        }

        private static void CheckToken(JToken token)
        {
            if (token.Type is JTokenType.Undefined or JTokenType.Constructor or JTokenType.Comment
                || token is JValue { Value: double.NaN or double.PositiveInfinity or double.NegativeInfinity })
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
