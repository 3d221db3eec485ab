"""A black-box checker of worldcut's guarantees. It shares no code with the engine or the SDKs."""
