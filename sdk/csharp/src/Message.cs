namespace Sunreach
{
    /// <summary>The base of the requests and responses in Sunreach.V1.</summary>
    public abstract class Message
    {
        private protected Message() { }

        /// <summary>Returns the message as JSON, which the Parse method of its class accepts.</summary>
        public override string ToString() => ToJson().ToString();

        internal JsonObject ToJson()
        {
            var json = new JsonObject();
            WriteFields(json);
            return json;
        }

        internal virtual void WriteFields(JsonObject json) { }

        internal virtual void ReadField(string name, object value) { }
    }
}
